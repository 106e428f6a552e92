//go:build ruleguard

package bench

import _ "github.com/quasilyte/go-ruleguard/dsl" // golangci-lint compiles the project's lint rules in each module.
