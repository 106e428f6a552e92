//go:build ruleguard

// Package lintrules holds the project's own rules for the ruleguard check of gocritic, which .golangci.yml loads.
package lintrules

import "github.com/quasilyte/go-ruleguard/dsl"

// reportEffectInCondition requires that an assignment in the initializer of an if or switch statement only sets plain
// variables, as in "if err = f(); err != nil". A reader overlooks a change of a field or an element there. The
// initClause check of gocritic reports the initializers that are not assignments.
func reportEffectInCondition(m dsl.Matcher) {
	m.Match(
		`$*_ = $*_`, `$_ += $_`, `$_ -= $_`, `$_ *= $_`, `$_ /= $_`, `$_ %= $_`,
		`$_ &= $_`, `$_ |= $_`, `$_ ^= $_`, `$_ &^= $_`, `$_ <<= $_`, `$_ >>= $_`,
	).
		Where((m["$$"].Node.Parent().Is("IfStmt") ||
			m["$$"].Node.Parent().Is("SwitchStmt") ||
			m["$$"].Node.Parent().Is("TypeSwitchStmt")) &&
			!m["$$"].Text.Matches(`^\w+(, \w+)* =\s`)).
		Report("effect in a condition: make `$$` a statement of its own")
}
