package filehistory

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/administration"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	// minAdministrationBytes may be used even while the state must not grow.
	minAdministrationBytes = 256 << 10
	// maxAdministrationPageBytes keeps a page within one frame.
	maxAdministrationPageBytes = 512 << 10
)

var administrationRetention = retention{never, 8 << 20}

// getEntryTime returns 0 for an entry without a time.
func getEntryTime(body *logwire.Entry) int64 {
	if first := body.Initialize; first != nil && body.TimeUnixUs == 0 {
		return int64(cmp.Or(first.TimeUnixUs, first.Floor-min(first.Floor, first.Generation*generation.Step)))
	}
	return body.TimeUnixUs
}

// RecordAdministration follows the successful execution of a request that administration.DescribeChange describes.
func (t *Table) RecordAdministration(request *wire.Request, principal string) {
	if t.root == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, a := t.getCurrentMoment(), t.administration
	if rule := request.GetSetAcl().GetRule(); rule != nil {
		t.updateReadPeriods(rule, now.revision)
	}
	t.header.AdministrationCount++
	position, previousBytes := moment{t.header.AdministrationCount, now.timeUnixUs}, a.sizeBytes
	s := t.selectSegment(a, position)
	fields := wire.AppendMessage(codec.AppendBytes(appendMoments(nil, now), principal),
		&wire.Request{Operation: request.Operation})
	t.chargeChange(s, position, uint64(len(fields)))
	t.key = buildTaggedKey(t.key, s.id, administrationTag, ^position.revision)
	t.value = appendSealedFields(t.value[:0], t.key, fields)
	t.writeRecord(s, kv.Suffix{})
	if t.tx.IsRefusingGrowth() && s.changeCount == 1 && previousBytes >= minAdministrationBytes && a.segments[0] != s {
		t.dropSegments(a, 1)
	}
}

// listAdministrativeChanges takes the number of the first change as the page token.
func (r *reader) listAdministrativeChanges(request *wire.ListAdministrativeChanges) (*wire.Response, error) {
	maxNumber, err := strconv.ParseUint(cmp.Or(request.PageToken, strconv.FormatUint(math.MaxUint64, 10)), 10, 64)
	if err != nil {
		return codec.NewInvalidTokenResponse(request.PageToken), nil
	}
	r.table.mutex.RLock()
	segments := appendSegmentRanges(nil, r.table.administration)
	r.table.mutex.RUnlock()
	page, pageBytes := new(wire.AdministrativeChangeList), 0
	addChange := func(key, value []byte) (bool, error) {
		c, err := decodeAdministrativeChange(key, value)
		if len(page.Changes) == codec.GetPageSize(request.PageSize) || pageBytes > maxAdministrationPageBytes {
			page.NextPageToken = strconv.FormatUint(c.GetNumber(), 10)
			return false, err
		}
		page.Changes, pageBytes = append(page.Changes, c), pageBytes+c.SizeVT()
		return true, err
	}
	for _, s := range slices.Backward(segments) {
		if err == nil && page.NextPageToken == "" && s.first.revision <= maxNumber {
			err = kv.ScanRange(r.view, buildTaggedKey(nil, s.id, administrationTag, ^maxNumber),
				buildSegmentPrefix(nil, s.id+1), addChange)
		}
	}
	return &wire.Response{Result: &wire.Response_AdministrativeChanges{AdministrativeChanges: page}}, err
}

func decodeAdministrativeChange(key, value []byte) (*wire.AdministrativeChange, error) {
	fields, _, err := decodeSealedFields(key, value)
	if err != nil {
		return nil, err
	}
	at, principal, request := readMoment(&fields), fields.ReadBytes(), new(wire.Request)
	err = request.UnmarshalVT(fields.GetRest())
	described := administration.DescribeChange(request)
	if err != nil || described == nil {
		return nil, newCorruptionError(key, "has no administrative request")
	}
	c := &wire.AdministrativeChange{
		Number: ^binary.BigEndian.Uint64(key[len(key)-numberBytes:]), Revision: at.revision, TimeUnixUs: at.timeUnixUs,
		Principal: string(principal), Operation: described.Operation,
	}
	for pair := range slices.Chunk(described.Arguments, 2) {
		c.Arguments = append(c.Arguments,
			&wire.AdministrativeChange_Argument{Name: fmt.Sprint(pair[0]), Value: fmt.Sprint(pair[1])})
	}
	return c, nil
}
