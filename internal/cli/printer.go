package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

// printer writes the results of a command as text or as JSON. Other clients choose the paths, names
// and values in those results, so no control character in them reaches the terminal.
type printer struct {
	isJSON bool
	// stdout keeps its first write error, which flush returns.
	stdout *bufio.Writer
	table  *tabwriter.Writer
	stderr io.Writer
}

func registerJSONFlag(command *cobra.Command) {
	command.Flags().Bool("json", false, "print the result, or the error, as JSON")
}

func newPrinter(command *cobra.Command) *printer {
	isJSON, _ := command.Flags().GetBool("json") // false if the command has no such flag
	stdout := bufio.NewWriter(command.OutOrStdout())
	return &printer{isJSON: isJSON, stdout: stdout, table: tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0), stderr: command.ErrOrStderr()}
}

// flush ends the current table and writes all buffered output.
func (p *printer) flush() error { return errors.Join(p.table.Flush(), p.stdout.Flush()) }

// printResult prints result as one line of JSON, or else calls printText, which may be nil.
func (p *printer) printResult(result any, printText func()) error {
	if p.isJSON {
		fmt.Fprintf(p.stdout, "%s\n", formatJSON(result))
	} else if printText != nil {
		printText()
	}
	return p.flush()
}

// printRow adds a row to the current table. An empty cell is printed as "-".
func (p *printer) printRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = cmp.Or(escapeText(fmt.Sprint(cell)), "-")
	}
	fmt.Fprintln(p.table, strings.Join(texts, "\t"))
}

// printLine prints a line that is not part of a table.
func (p *printer) printLine(format string, arguments ...any) {
	fmt.Fprintln(p.table, escapeText(fmt.Sprintf(format, arguments...)))
}

// printNote writes one line of progress or warning to standard error.
func (p *printer) printNote(format string, arguments ...any) {
	fmt.Fprintf(p.stderr, "lockcell: %s\n", escapeText(fmt.Sprintf(format, arguments...)))
}

// escapeText replaces invalid UTF-8 and characters that are not printable with Go escape sequences.
func escapeText(text string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if unicode.IsPrint(character) && character != utf8.RuneError {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

// formatJSON also escapes the characters that encoding/json leaves as they are but a terminal
// interprets, such as U+009B. It panics on a type without a JSON form, which is a programming error.
func formatJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	escaped := make([]byte, 0, len(encoded))
	for _, character := range string(encoded) {
		if unicode.IsPrint(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, codeUnit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, codeUnit)
		}
	}
	return escaped
}
