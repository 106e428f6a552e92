package poller

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	recordTypeHandshake       = 22
	recordTypeApplicationData = 23
)

// recordWriter writes the client's records as RFC 8446 specifies, because crypto/tls cannot start a KeyUpdate.
type recordWriter struct {
	*connectionPair
	secret         []byte
	sequenceNumber byte
}

func newRecordWriter(t *testing.T) *recordWriter {
	t.Helper()
	local, remote := dialLoopback(t)
	c := newConnectionPair(t, local, remote)
	c.startTLS()
	c.addSocket()
	if c.socket.secured.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this processor has no AES instructions")
	}
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(c.keyLog.String())[1])
	require.NoError(t, err)
	return &recordWriter{connectionPair: c, secret: secret}
}

func (w *recordWriter) expandLabel(label string, length byte) []byte {
	label = "tls13 " + label
	key, err := hkdf.Expand(sha256.New, w.secret, string([]byte{0, length, byte(len(label))})+label+"\x00", int(length))
	require.NoError(w.t, err)
	return key
}

func (w *recordWriter) writeRecord(recordType byte, content []byte) {
	block, err := aes.NewCipher(w.expandLabel("key", 16))
	require.NoError(w.t, err)
	aead, err := cipher.NewGCM(block)
	require.NoError(w.t, err)
	nonce := w.expandLabel("iv", 12)
	nonce[11] ^= w.sequenceNumber
	w.sequenceNumber++
	header := binary.BigEndian.AppendUint16([]byte{recordTypeApplicationData, 3, 3}, uint16(len(content)+1+aead.Overhead()))
	_, err = w.remote.(*tls.Conn).NetConn().Write(append(header, aead.Seal(nil, nonce, append(content, recordType), header)...))
	require.NoError(w.t, err)
}

// requestKeyUpdate splits the message between two records, and runs a round after each.
func (w *recordWriter) requestKeyUpdate() error {
	w.writeRecord(recordTypeHandshake, []byte{24, 0})
	_ = w.runRound() // The next round repeats an error.
	w.writeRecord(recordTypeHandshake, []byte{0, 1, 1})
	w.secret, w.sequenceNumber = w.expandLabel("traffic upd", sha256.Size), 0
	return w.runRound()
}

func TestKeyUpdateKeepsBothDirectionsUsable(t *testing.T) {
	w := newRecordWriter(t)
	for index := range 2 * maxKeyUpdateCount {
		require.NoError(t, w.requestKeyUpdate())
		expected := encodeFrames([]byte{byte(index)})
		w.writeRecord(recordTypeApplicationData, expected)
		w.runUntilReceived(index + 1)
		w.sendMessage(w.messages[index])
		actual, err := io.ReadAll(io.LimitReader(w.remote, int64(len(expected))))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestUnreadKeyUpdatesEndTheConnection(t *testing.T) {
	w := newRecordWriter(t)
	w.socket.BudgetBytes = 256 // The backlog outlasts the test.
	w.sendMessage(make([]byte, testMaxFrameBytes))
	for range maxKeyUpdateCount + 1 {
		_ = w.requestKeyUpdate()
		w.writeRecord(recordTypeApplicationData, encodeFrames(nil))
	}
	require.ErrorIs(t, w.runUntilError(), errUnreadKeyUpdates)
}
