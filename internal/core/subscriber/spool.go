package subscriber

// spool measures the entries that this start has stored and not yet applied. Only the log writer may ask the stored log
// for its size.
type spool struct {
	writes    []spooledWrite
	sizeBytes uint64
}

type spooledWrite struct{ lastIndex, sizeBytes uint64 }

func (s *spool) add(lastIndex, sizeBytes uint64) {
	s.writes, s.sizeBytes = append(s.writes, spooledWrite{lastIndex, sizeBytes}), s.sizeBytes+sizeBytes
}

func (s *spool) removeUpTo(appliedIndex uint64) {
	for ; len(s.writes) > 0 && s.writes[0].lastIndex <= appliedIndex; s.writes = s.writes[1:] {
		s.sizeBytes -= s.writes[0].sizeBytes
	}
}
