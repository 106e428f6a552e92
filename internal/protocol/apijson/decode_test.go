package apijson

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestDecodeDocumentRejectsUnpairedSurrogates(t *testing.T) {
	var decoded []string
	for _, escaped := range []string{
		`m\udcfcller`, `\uD83D`, `\ud83dx\ude00`, `\ude00\ud83d`, `\ud83d\u0041`, `\ud83d\ud83d\ude00`, `\\\udcfc`, `\ud83d\\ude00`, `\ud83d","\ude00`,
	} {
		require.Equal(t, wire.Code_INVALID_ARGUMENT, DecodeDocument([]byte(`["`+escaped+`"]`), &decoded).GetCode(), escaped)
	}
	for _, truncated := range []string{`["\`, `["\ud8`, `["\ud83d\ude0`} {
		require.Equal(t, wire.Code_INVALID_ARGUMENT, DecodeDocument([]byte(truncated), &decoded).GetCode(), truncated)
	}
	for escaped, expected := range map[string]string{
		`\uD83D\ude00`: "\U0001f600", `\\udcfc`: `\udcfc`, `\ufffd\u00fc`: "\ufffd\u00fc", `\ndcfc`: "\ndcfc",
	} {
		require.Nil(t, DecodeDocument([]byte(`["`+escaped+`"]`), &decoded), escaped)
		require.Equal(t, []string{expected}, decoded)
	}
}
