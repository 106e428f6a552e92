package access

import (
	"bytes"
	"cmp"
	"maps"
	"strings"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// RuleTable holds the published access rules, and those that the current entry has changed.
type RuleTable struct {
	tx      *txn.Txn
	current atomic.Pointer[Rules]
	// pending becomes current at the end of the entry.
	pending *Rules
	// key and value are scratch space.
	key, value []byte
}

// NewRuleTable returns a table that is ready for Load.
func NewRuleTable(tx *txn.Txn) *RuleTable {
	return &RuleTable{tx: tx, pending: &Rules{rules: map[aclSubject]uint32{}, ruleCounts: map[string]int{}}}
}

// Load reads and publishes the stored rules.
func (t *RuleTable) Load() error {
	defer t.Publish()
	return t.tx.ScanKind(codec.KindACLRule, func(key, value []byte, _ codec.RecordHash) error {
		path, principal, _ := bytes.Cut(key[1:], []byte{0})
		record := codec.NewDecoder(value)
		t.pending.setRule(aclSubject{string(path), string(principal)}, uint32(record.ReadNumber()))
		return record.GetError("ACL rule")
	})
}

// GetCurrent returns the rules after the last complete entry. It is safe for concurrent use.
func (t *RuleTable) GetCurrent() *Rules { return t.current.Load() }

// GetPending returns the rules for the next command of the current entry.
func (t *RuleTable) GetPending() *Rules { return t.pending }

// Publish ends an entry.
func (t *RuleTable) Publish() { t.current.Store(t.pending) }

// SetRule copies the table once for each entry, however many rules the entry changes.
func (t *RuleTable) SetRule(rule *wire.AclRule) *wire.Error {
	subject, table := aclSubject{strings.Clone(rule.Path), strings.Clone(rule.Principal)}, t.pending
	if rule.Permissions != 0 && table.rules[subject] == 0 {
		if err := cmp.Or(txn.CheckQuota("the limit of ACL rules", uint64(len(table.rules))+1, MaxRuleCount),
			t.tx.CheckSettingGrowth(1)); err != nil {
			return err
		}
		t.tx.RecordSettingGrowth(1)
	}
	if table == t.current.Load() {
		t.pending = &Rules{maps.Clone(table.rules), maps.Clone(table.ruleCounts), table.maxPathBytes, 0}
	}
	t.pending.index = t.tx.Header.Index
	t.pending.setRule(subject, rule.Permissions)
	t.key = append(append(codec.BuildPathKey(t.key, codec.KindACLRule, rule.Path), 0), rule.Principal...)
	if rule.Permissions == 0 {
		t.tx.Writes.Delete(t.key)
	} else {
		t.value = codec.AppendNumbers(t.value[:0], uint64(rule.Permissions))
		t.tx.Writes.Set(t.key, t.value)
	}
	return nil
}

// AuthorizeMutation requires the admin permission for the change of a group, because its workers usually have the write
// permission for the files below it. In format 3 that was enough.
func (t *RuleTable) AuthorizeMutation(request *wire.Request, caller *logwire.Caller) *wire.Error {
	change := request.GetChangeGroup()
	if change != nil && change.Action != wire.ChangeGroup_CREATE && t.tx.HasFormat4() {
		return t.GetPending().Require(caller, change.Path, wire.PermissionAdmin)
	}
	return t.GetPending().Authorize(request, caller)
}
