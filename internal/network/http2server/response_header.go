package http2server

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// emptyTableInstruction sets the size of the client's dynamic table to 0 (RFC 7541, section 6.3). Every header starts
// with it, which satisfies any SETTINGS_HEADER_TABLE_SIZE.
const emptyTableInstruction = 0x20

// headerEncoder uses no dynamic table, so its output is valid on every connection. With thousands of connections, the
// cache misses of a table for each would cost more than the encoding that it saves.
type headerEncoder struct {
	encoder *hpack.Encoder
	block   bytes.Buffer
	// lastFields has the latest field of each name, because most fields are the same in every response.
	lastFields map[string]*encodedField
	date       string
	dateSecond int64
}

type encodedField struct {
	hpack.HeaderField
	// encoding is empty if the field is invalid.
	encoding []byte
}

var headerEncoders = sync.Pool{New: func() any { return newHeaderEncoder() }}

func newHeaderEncoder() *headerEncoder {
	e := &headerEncoder{lastFields: map[string]*encodedField{}}
	e.encoder = hpack.NewEncoder(&e.block)
	e.encoder.SetMaxDynamicTableSize(0)
	// The encoder announces that size with its next field, which is therefore discarded.
	_ = e.encoder.WriteField(hpack.HeaderField{Name: "date"})
	return e
}

// encode returns a header block that is valid until the next call.
func (e *headerEncoder) encode(statusCode int, header http.Header) []byte {
	if now := time.Now(); now.Unix() != e.dateSecond {
		e.date, e.dateSecond = now.UTC().Format(http.TimeFormat), now.Unix()
	}
	e.block.Reset()
	e.block.WriteByte(emptyTableInstruction)
	e.addField(":status", strconv.Itoa(statusCode))
	e.addField("Date", e.date)
	for name, values := range header {
		for _, value := range values {
			e.addField(name, value)
		}
	}
	return e.block.Bytes()
}

// addField omits a field with an invalid value, as net/http does.
func (e *headerEncoder) addField(name, value string) {
	field := e.lastFields[name]
	if field != nil && field.Value == value {
		e.block.Write(field.encoding)
		return
	}
	if field == nil {
		field = &encodedField{HeaderField: hpack.HeaderField{Name: strings.ToLower(name)}}
		e.lastFields[name] = field
	}
	field.Value = value
	start := e.block.Len()
	if httpguts.ValidHeaderFieldValue(value) {
		_ = e.encoder.WriteField(field.HeaderField) // A bytes.Buffer does not fail.
	}
	field.encoding = append(field.encoding[:0], e.block.Bytes()[start:]...)
}

// WriteHeader starts the response or, if isLast, is all of it. The names in header must be constants of the program, and
// valid in HTTP/2. It adds the field Date.
func (s *Stream) WriteHeader(statusCode int, header http.Header, isLast bool) {
	if s.isReset {
		return
	}
	s.hasWrittenHeader, s.isResponseEnded = true, isLast
	encoder := headerEncoders.Get().(*headerEncoder)
	defer headerEncoders.Put(encoder)
	block, framer := encoder.encode(statusCode, header), s.connection.framer
	for start := 0; start < len(block); start += maxFrameBytes {
		end := min(start+maxFrameBytes, len(block))
		fragment, isComplete := block[start:end], end == len(block)
		if start == 0 {
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: fragment, EndHeaders: isComplete, EndStream: isLast})
		} else {
			_ = framer.WriteContinuation(s.id, isComplete, fragment)
		}
	}
}
