package access

import "iter"

// FindOutermostQuota returns nil unless a quota of a subtree covers path.
func (t *QuotaTable) FindOutermostQuota(path string) *Quota {
	for q := range t.FindCoveringQuotas(path) {
		return q
	}
	return nil
}

// FindCoveringQuotas yields the quotas of path and of its ancestors, outermost first.
func (t *QuotaTable) FindCoveringQuotas(path string) iter.Seq[*Quota] {
	return func(yield func(*Quota) bool) {
		for end := 1; end <= min(len(path), t.maxPathBytes); end++ {
			if end < len(path) && path[end] != '/' {
				continue
			}
			if q := t.byPath[path[:end]]; q != nil && !yield(q) {
				return
			}
		}
	}
}

// FindByPrincipal returns the quota of principal, or nil.
func (t *QuotaTable) FindByPrincipal(principal string) *Quota { return t.byPrincipal[principal] }

// HasPathQuotas reports whether any subtree has a quota.
func (t *QuotaTable) HasPathQuotas() bool { return len(t.byPath) > 0 }

// HasPrincipalQuotas reports whether any principal has a quota.
func (t *QuotaTable) HasPrincipalQuotas() bool { return len(t.byPrincipal) > 0 }

// FindCounting returns the first quota whose files are still being counted, or nil.
func (t *QuotaTable) FindCounting() *Quota {
	if len(t.counting) == 0 {
		return nil
	}
	return t.counting[0]
}

// SubtractReservedBytes returns what remains of freeBytes if every subtree uses its whole quota.
func (t *QuotaTable) SubtractReservedBytes(freeBytes uint64) uint64 {
	for path, q := range t.byPath {
		if t.FindOutermostQuota(path) == q {
			freeBytes -= min(freeBytes, q.MaxStoredBytes-min(q.MaxStoredBytes, q.StoredBytes))
		}
	}
	return freeBytes
}
