package apijson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	strictjson "sigs.k8s.io/json"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// DecodeDocument decodes a JSON object into target, rejecting unknown and repeated fields. An empty
// document equals {}.
func DecodeDocument(document []byte, target any) *wire.Error {
	if len(document) == 0 {
		return nil
	}
	if !utf8.Valid(document) {
		return newInvalidError("the JSON text is not valid UTF-8")
	}
	if escape := findUnpairedSurrogate(document); escape != nil {
		return newInvalidError("the JSON text has the unpaired surrogate %s, which is not valid in UTF-8", escape)
	}
	return decodeJSON(bytes.TrimPrefix(document, []byte("\ufeff")), target)
}

const unicodeEscapeBytes = len(`\u0000`)

// findUnpairedSurrogate returns the first escape sequence that the decoder would replace with U+FFFD, or nil.
func findUnpairedSurrogate(text []byte) []byte {
	for index := bytes.IndexByte(text, '\\'); index >= 0; index = bytes.IndexByte(text, '\\') {
		text = text[index:]
		switch codeUnit := parseUnicodeEscape(text); {
		case !utf16.IsSurrogate(codeUnit):
			text = text[min(len(`\\`), len(text)):]
		case utf16.DecodeRune(codeUnit, parseUnicodeEscape(text[unicodeEscapeBytes:])) == utf8.RuneError:
			return text[:unicodeEscapeBytes]
		default:
			text = text[2*unicodeEscapeBytes:]
		}
	}
	return nil
}

// parseUnicodeEscape returns 0 unless text starts with \uXXXX.
func parseUnicodeEscape(text []byte) rune {
	if len(text) < unicodeEscapeBytes || !bytes.HasPrefix(text, []byte(`\u`)) {
		return 0
	}
	codeUnit, _ := strconv.ParseUint(string(text[len(`\u`):unicodeEscapeBytes]), 16, 16)
	return rune(codeUnit)
}

func decodeJSON(encoded []byte, target any) *wire.Error {
	violations, err := strictjson.UnmarshalStrict(encoded, target)
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := mismatch.Field[strings.LastIndex(mismatch.Field, ".")+1:] // The prefix names an embedded Go type.
		return newInvalidError("%s is a JSON %.100s, expected %s", cmp.Or(field, "the value"), mismatch.Value, describeJSONType(mismatch.Type))
	}
	if err == nil && len(violations) > 0 {
		err = violations[0]
	}
	if err != nil {
		return newInvalidError("invalid JSON: %.200s", err)
	}
	return nil
}

func describeJSONType(goType reflect.Type) string {
	switch goType.Kind() {
	case reflect.String:
		return "a string"
	case reflect.Slice:
		return "an array"
	case reflect.Struct, reflect.Map:
		return "an object"
	case reflect.Bool:
		return "true or false"
	default:
		return fmt.Sprintf("an unsigned %d-bit integer", goType.Size()*8)
	}
}

// ParseInteger parses a decimal number within a range. description names text in the error.
func ParseInteger(description, text string, minimum, maximum uint64) (uint64, *wire.Error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, newInvalidError("%s is %.100q, expected a decimal integer from %d to %d", description, text, minimum, maximum)
	}
	return value, nil
}

// ParseIdentifier parses a session ID, sequencer or modify revision. It rejects 0, which means
// "unset" in a wire.Request.
func ParseIdentifier(description, text string) (uint64, *wire.Error) {
	return ParseInteger(description, text, 1, math.MaxUint64)
}

func newInvalidError(format string, arguments ...any) *wire.Error {
	return wire.NewError(wire.Code_INVALID_ARGUMENT, format, arguments...)
}
