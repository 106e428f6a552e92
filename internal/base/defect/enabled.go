//go:build defects

package defect

import "os"

var enabled = Name(os.Getenv("LOCKCELL_DEFECT"))

// IsCompiledIn reports whether the build contains the deliberate bugs.
const IsCompiledIn = true

// IsEnabled reports whether LOCKCELL_DEFECT or Enable selected name.
func IsEnabled(name Name) bool { return name == enabled }

// Enable selects name, or no defect if name is empty. No other goroutine may call IsEnabled meanwhile.
func Enable(name Name) { enabled = name }
