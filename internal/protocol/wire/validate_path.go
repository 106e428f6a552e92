package wire

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// ValidatePath returns nil if path is "/" or an absolute path in canonical form: UTF-8 without
// control characters, and with no empty, "." or ".." component.
func ValidatePath(path string) *Error {
	if err := validateText("path", path, MaxPathBytes); err != nil {
		return err
	}
	if !strings.HasPrefix(path, "/") {
		return newInvalidError("path %q does not start with \"/\"", path)
	}
	if path == "/" {
		return nil
	}
	for component := range strings.SplitSeq(path[1:], "/") {
		switch component {
		case "":
			return newInvalidError("path %q has a repeated or trailing \"/\"", path)
		case ".", "..":
			return newInvalidError("path %q has the component %q", path, component)
		}
	}
	return nil
}

// validateLeafPath validates the path of a file or a lock.
func validateLeafPath(path string) *Error {
	if path == "/" {
		return newInvalidError("path \"/\" cannot name a file or a lock")
	}
	return ValidatePath(path)
}

// ValidateName accepts text of up to MaxNameBytes without control characters. The error names field.
func ValidateName(field, name string) *Error { return validateText(field, name, MaxNameBytes) }

func validateText(field, text string, maxBytes int) *Error {
	if len(text) > maxBytes {
		return newInvalidError("%s has %d bytes; the limit is %d", field, len(text), maxBytes)
	}
	if !utf8.ValidString(text) {
		return newInvalidError("%s %q is not valid UTF-8", field, text)
	}
	for _, character := range text {
		if unicode.IsControl(character) {
			return newInvalidError("%s %q contains the control character %U", field, text, character)
		}
	}
	return nil
}
