package apijson

import (
	"bytes"
	"encoding/base64"
	"encoding/json"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// MaxTransactionBodyBytes leaves room for base64 and JSON syntax around wire.MaxTransactionBytes.
const MaxTransactionBodyBytes = 2 * wire.MaxTransactionBytes

// TransactionBody is a transaction for DecodeDocument. It leaves its arrays to decodeList, which stops at their limits.
type TransactionBody struct {
	Conditions json.RawMessage `json:"conditions"`
	Operations json.RawMessage `json:"operations"`
}

type conditionBody struct {
	Type      string  `json:"type"`
	Path      string  `json:"path"`
	Revision  *string `json:"revision"`
	Sequencer *string `json:"sequencer"`
}

type operationBody struct {
	Type                   string         `json:"type"`
	Path                   string         `json:"path"`
	Content                *string        `json:"content"`
	ContentBase64          *string        `json:"content_base64"`
	EphemeralSessionID     optionalString `json:"ephemeral_session_id"`
	EphemeralSessionSecret string         `json:"ephemeral_session_secret"`
}

// optionalString is a field for which null means "", not absence. A script's misspelled variable often yields null.
type optionalString struct {
	text      string
	isPresent bool
}

func (s *optionalString) UnmarshalJSON(encoded []byte) error {
	s.isPresent = true
	return json.Unmarshal(encoded, &s.text)
}

// BuildMessage does not validate paths or sizes.
func (b *TransactionBody) BuildMessage() (*wire.Transaction, *wire.Error) {
	conditions, failure := decodeList("conditions", b.Conditions, wire.MaxTransactionConditions, (*conditionBody).buildMessage)
	if failure != nil {
		return nil, failure
	}
	operations, failure := decodeList("operations", b.Operations, wire.MaxTransactionOperations, (*operationBody).buildMessage)
	if failure != nil {
		return nil, failure
	}
	return &wire.Transaction{Conditions: conditions, Operations: operations}, nil
}

// decodeList converts the elements of one array of a TransactionBody.
func decodeList[Body, Item any](field string, array []byte, limit int, convert func(*Body) (Item, *wire.Error)) ([]Item, *wire.Error) {
	if array == nil {
		return nil, nil
	}
	decoder := json.NewDecoder(bytes.NewReader(array))
	if token, err := decoder.Token(); err != nil || token != json.Delim('[') {
		return nil, newInvalidError("field %s has another JSON type, expected an array", field)
	}
	var items []Item
	for index := 0; decoder.More(); index++ {
		if index == limit {
			return nil, wire.NewError(wire.Code_TOO_LARGE, "field %s has more than %d elements", field, limit)
		}
		var element json.RawMessage
		if err := decoder.Decode(&element); err != nil {
			return nil, newInvalidError("%s[%d]: %v", field, index, err)
		}
		var body Body
		var item Item
		failure := decodeJSON(element, &body)
		if failure == nil {
			item, failure = convert(&body)
		}
		if failure != nil {
			return nil, newInvalidError("%s[%d]: %s", field, index, failure.GetMessage())
		}
		items = append(items, item)
	}
	return items, nil
}

func (b *conditionBody) buildMessage() (condition *wire.Condition, failure *wire.Error) {
	condition = &wire.Condition{Path: b.Path}
	switch hasRevision, hasSequencer := b.Revision != nil, b.Sequencer != nil; {
	case b.Type == "revision" && hasRevision && !hasSequencer:
		condition.Kind = wire.Condition_MODIFY_REVISION
		condition.Value, failure = ParseIdentifier("field revision", *b.Revision)
	case b.Type == "sequencer" && hasSequencer && !hasRevision:
		condition.Kind = wire.Condition_SEQUENCER
		condition.Value, failure = ParseIdentifier("field sequencer", *b.Sequencer)
	case b.Type == "absent" && !hasRevision && !hasSequencer:
		condition.Kind = wire.Condition_ABSENT
	case b.Type == "exists" && !hasRevision && !hasSequencer:
		condition.Kind = wire.Condition_EXISTS
	default:
		failure = newInvalidError(`type is %.100q; expected "revision" with the field revision, `+
			`"sequencer" with the field sequencer, or "absent" or "exists" with neither field`, b.Type)
	}
	return condition, failure
}

func (b *operationBody) buildMessage() (*wire.FileOperation, *wire.Error) {
	switch b.Type {
	case "put":
		return b.convertPut()
	case "delete":
		if b.Content != nil || b.ContentBase64 != nil || b.EphemeralSessionID.isPresent || b.EphemeralSessionSecret != "" {
			return nil, newInvalidError(`type "delete" takes only the field path`)
		}
		return &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: b.Path}, nil
	default:
		return nil, newInvalidError(`type is %.100q, expected "put" or "delete"`, b.Type)
	}
}

func (b *operationBody) convertPut() (operation *wire.FileOperation, failure *wire.Error) {
	operation = &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: b.Path, EphemeralSessionSecret: []byte(b.EphemeralSessionSecret)}
	switch {
	case (b.Content == nil) == (b.ContentBase64 == nil):
		return nil, newInvalidError(`type "put" takes exactly one of the fields content and content_base64`)
	case b.Content != nil:
		operation.Content = []byte(*b.Content)
	default:
		var err error
		if operation.Content, err = base64.StdEncoding.DecodeString(*b.ContentBase64); err != nil {
			return nil, newInvalidError("field content_base64: %v", err)
		}
	}
	if b.EphemeralSessionID.isPresent {
		operation.EphemeralSessionId, failure = ParseIdentifier("field ephemeral_session_id", b.EphemeralSessionID.text)
	}
	return operation, failure
}
