package historyclient

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

var errAmbiguousTime = errors.New("is ambiguous or no valid time; expected a date, a time and an offset from UTC, " +
	"such as 2027-01-10T14:30:00Z or 2027-01-10T14:30:00+01:00 (in a URL, + is %2B)")

// timePattern matches the start of a date or of a time of day.
var timePattern = regexp.MustCompile(`^(\d{4}-\d|\d\d?:\d)`)

// ParsePoint parses a revision, an RFC 3339 time or an age such as "10m". A negative age becomes a future time.
func ParsePoint(text string) (*wire.Point, error) {
	point, err := parsePoint(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")))
	if err != nil {
		return nil, &Error{Failure: wire.NewError(wire.Code_INVALID_ARGUMENT, "point %.100q %v", text, err), Cause: err}
	}
	return point, nil
}

func parsePoint(text string) (*wire.Point, error) {
	if revision, err := strconv.ParseUint(text, 10, 64); err == nil {
		return wire.NewRevisionPoint(revision), nil
	}
	if timePattern.MatchString(text) {
		// RFC 3339 permits lower case and a space. The status page prints " UTC".
		normalized := strings.NewReplacer(" UTC", "Z", " ", "T").Replace(strings.ToUpper(text))
		at, err := time.Parse(time.RFC3339, normalized)
		if err != nil {
			at, err = time.Parse("2006-01-02T15:04:05Z0700", normalized) // As in the output of "date +%FT%T%z".
		}
		if err != nil {
			return nil, errAmbiguousTime
		}
		return newTimePoint(at), nil
	}
	age, err := time.ParseDuration(strings.ToLower(text))
	switch {
	case err != nil:
		return nil, errors.New("is invalid; expected a revision, an RFC 3339 time such as 2027-01-10T14:30:00Z, " +
			"or an age in h, m, s or ms such as 1h30m")
	case strings.HasSuffix(text, "M") && !strings.ContainsAny(text, "hH"):
		return nil, errors.New("could be in minutes or months; write minutes as m")
	case age < 0:
		return newTimePoint(time.Now().Add(-age)), nil
	default:
		return &wire.Point{Position: &wire.Point_AgeUs{AgeUs: uint64(age.Microseconds())}}, nil
	}
}

func newTimePoint(at time.Time) *wire.Point {
	return &wire.Point{Position: &wire.Point_TimeUnixUs{TimeUnixUs: at.UnixMicro()}}
}

// ParsePoint is like the function, and returns nil for "". Like the cell's own errors about a point, that of an
// ambiguous time names the range that is available for selection.
func (c Cell) ParsePoint(text string, selection Selection) (*wire.Point, error) {
	if text == "" {
		return nil, nil
	}
	point, err := ParsePoint(text)
	if !errors.Is(err, errAmbiguousTime) {
		return point, err
	}
	if response, rangeErr := c.Execute(selection.NewVersionsRequest("", 1)); rangeErr == nil {
		failure, versions := GetFailure(err), response.GetVersions()
		failure.OldestRevision = versions.GetOldestRevision()
		failure.Message += fmt.Sprintf("; available are revisions %d to %d, and the times from %s until now",
			versions.GetOldestRevision(), response.GetRevision(),
			time.UnixMicro(versions.GetOldestTimeUnixUs()).UTC().Format(time.RFC3339Nano))
	}
	return nil, err
}

// ResolvePoint returns the revision of point for selection.
func (c Cell) ResolvePoint(point *wire.Point, selection Selection) (revision uint64, err error) {
	response, err := c.Execute(selection.NewChangesRequest(point, point, "", 1))
	return response.GetChanges().GetFromRevision(), err
}
