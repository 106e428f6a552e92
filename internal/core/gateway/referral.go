package gateway

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/consensus/placement"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// referrer counts the active clients, which are the connections with a request in the current period, and refers some
// of them to other voters.
type referrer struct {
	referralPeriod, activeClientCount uint32
	referrals                         []placement.Referral
}

// CountActiveClients returns the number of connections with a request since BeginReferralPeriod.
func (g *Gateway) CountActiveClients() uint32 { return g.activeClientCount }

// BeginReferralPeriod applies referrals to the first request of each connection, until its next call.
func (g *Gateway) BeginReferralPeriod(referrals []placement.Referral) {
	g.referrer = referrer{referralPeriod: g.referralPeriod + 1, referrals: referrals}
}

// maybeReferClient follows a request of c, whose reply shares its packet with the referral.
func (g *Gateway) maybeReferClient(c *Client) {
	if !c.isConnected || c.referralPeriod == g.referralPeriod {
		return
	}
	c.referralPeriod = g.referralPeriod
	g.activeClientCount++
	_, draw := math.Modf(float64(g.activeClientCount) * math.Phi) // It covers the range from 0 to 1 evenly.
	for _, referral := range g.referrals {
		if draw -= referral.Fraction; draw < 0 {
			status := proto.CloneOf(g.getStatus(c))
			status.IdleVoter = referral.VoterName
			response := &wire.Response{Result: &wire.Response_GatewayStatus{GatewayStatus: status}}
			g.send(Reply{Origin: Origin{Client: c}, Response: response, canWait: true})
			return
		}
	}
}
