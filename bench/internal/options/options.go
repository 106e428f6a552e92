// Package options validates the serve.OPTION variables of a compared system.
package options

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Option is one setting, with its value in each profile. An empty value leaves the system's default.
type Option struct {
	Default, Tuned string
	// Choices lists the permitted values. Without it, the value is a non-negative integer.
	Choices []string
}

// Definitions holds the options of a system by name.
type Definitions map[string]Option

// Validate rejects unknown names and malformed values, so that no other text reaches a command line.
// It also rejects TLS, which the compared systems run without.
func (d Definitions) Validate(overrides map[string]string, usesTLS bool) error {
	if usesTLS {
		return errors.New("only the system lockcell supports tls=true")
	}
	for name, value := range overrides {
		option, exists := d[name]
		if !exists {
			return fmt.Errorf("unknown option serve.%s: expected one of [%s]", name,
				strings.Join(slices.Sorted(maps.Keys(d)), ", "))
		}
		if option.Choices != nil && !slices.Contains(option.Choices, value) {
			return fmt.Errorf("option serve.%s is %q, expected one of %s", name, value,
				strings.Join(option.Choices, ", "))
		}
		if _, err := strconv.ParseUint(value, 10, 31); option.Choices == nil && err != nil {
			return fmt.Errorf("option serve.%s is %q, expected a non-negative integer", name, value)
		}
	}
	return nil
}

// Values holds the value of each option by name.
type Values map[string]string

// Resolve returns the values of a profile with validated overrides applied.
func (d Definitions) Resolve(isTuned bool, overrides map[string]string) Values {
	values := make(Values)
	for name, option := range d {
		values[name] = option.Default
		if isTuned {
			values[name] = option.Tuned
		}
	}
	maps.Copy(values, overrides)
	return values
}

// GetMilliseconds returns an integer option as a duration.
func (v Values) GetMilliseconds(name string) time.Duration {
	count, _ := strconv.Atoi(v[name]) // Validate has checked the value.
	return time.Duration(count) * time.Millisecond
}

// Format returns, in the order of the names, the templates of the options that have a value, each with
// its %s replaced by that value.
func (v Values) Format(templatesByName map[string]string) []string {
	var formatted []string
	for _, name := range slices.Sorted(maps.Keys(templatesByName)) {
		if v[name] != "" {
			formatted = append(formatted, fmt.Sprintf(templatesByName[name], v[name]))
		}
	}
	return formatted
}
