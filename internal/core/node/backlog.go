package node

// ReportConnectionBacklog is primary.Proposer.ReportConnectionBacklog. It has no effect while the node has no replica.
func (n *Node) ReportConnectionBacklog() {
	if core := n.Core(); core != nil {
		core.Proposer().ReportConnectionBacklog()
	}
}
