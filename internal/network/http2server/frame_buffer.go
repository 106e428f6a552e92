package http2server

import (
	"bytes"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9
	// maxHeaderBlockBytes bounds the frames of one header, before they are decoded.
	maxHeaderBlockBytes = 2 * MaxHeaderBytes
)

// frameBuffer gives http2.Framer only what that can read without blocking. Such a unit is one frame, or a HEADERS
// frame with all its CONTINUATION frames.
type frameBuffer struct {
	reader bytes.Reader
	// incomplete is the start of the next unit. Its first scannedBytes are complete frames.
	incomplete   []byte
	scannedBytes int
}

// split calls read for each unit that data completes, with the unit in b.reader.
func (b *frameBuffer) split(data []byte, read func() error) error {
	if len(b.incomplete) > 0 {
		b.incomplete = append(b.incomplete, data...)
		data = b.incomplete
	}
	for {
		unitBytes, err := b.measureUnit(data)
		if err != nil {
			return err
		}
		if unitBytes == 0 {
			break
		}
		b.reader.Reset(data[:unitBytes])
		if err := read(); err != nil {
			return err
		}
		data, b.incomplete, b.scannedBytes = data[unitBytes:], nil, 0
	}
	b.reader.Reset(nil)
	if len(b.incomplete) == 0 && len(data) > 0 {
		b.incomplete = bytes.Clone(data)
	}
	return nil
}

// measureUnit returns the size of the unit at the start of data, or 0 if it is incomplete.
func (b *frameBuffer) measureUnit(data []byte) (int, error) {
	for len(data) >= b.scannedBytes+frameHeaderBytes {
		b.reader.Reset(data[b.scannedBytes:])
		header, _ := http2.ReadFrameHeader(&b.reader) // The header is complete.
		end := b.scannedBytes + frameHeaderBytes + int(header.Length)
		isHeaderPart := header.Type == http2.FrameHeaders || header.Type == http2.FrameContinuation
		switch {
		case header.Length > maxFrameBytes:
			return 0, http2.ConnectionError(http2.ErrCodeFrameSize)
		case end > maxHeaderBlockBytes:
			return 0, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		case end > len(data):
			return 0, nil
		case !isHeaderPart || header.Flags.Has(http2.FlagHeadersEndHeaders):
			return end, nil
		}
		b.scannedBytes = end
	}
	return 0, nil
}
