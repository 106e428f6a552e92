package wire

import "crypto/sha256"

// The sizes of a session secret as a client sends it, and of the digest that replaces it.
const (
	MinSecretBytes    = 16
	MaxSecretBytes    = 256
	SecretDigestBytes = 16
)

// HashSecrets replaces each session secret in r by its digest, so that no secret reaches a peer, the
// log or the state. A gateway calls it once, after ValidateRequest. The bytes of a secret are not modified.
func (r *Request) HashSecrets() {
	hashSecret(&r.SessionSecret)
	for _, operation := range r.GetTransaction().GetOperations() {
		hashSecret(&operation.EphemeralSessionSecret)
	}
}

// hashSecret needs neither a salt nor a slow function, because secrets are random.
func hashSecret(secret *[]byte) {
	if len(*secret) > 0 {
		digest := sha256.Sum256(*secret)
		*secret = digest[:SecretDigestBytes]
	}
}

func validateSecret(secret []byte) *Error {
	if length := len(secret); length != 0 && (length < MinSecretBytes || length > MaxSecretBytes) {
		return newInvalidError("the session secret has %d bytes; expected %d to %d", length, MinSecretBytes, MaxSecretBytes)
	}
	return nil
}
