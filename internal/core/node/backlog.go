package node

// ReportConnectionBacklog is replica.Core.ReportConnectionBacklog. It has no effect while the node has no replica.
func (n *Node) ReportConnectionBacklog() {
	if core := n.Core(); core != nil {
		core.ReportConnectionBacklog()
	}
}
