package network

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	// tableOwnerFlag is NFT_TABLE_F_OWNER (Linux 5.12): the kernel deletes the table when the netlink
	// socket that created it is closed.
	tableOwnerFlag = 2
	// registerNumber is the only nftables register that the rules use.
	registerNumber = 1
)

// ownedTable is an nftables table that disappears with the process, even after SIGKILL.
type ownedTable struct {
	conn   *nftables.Conn
	socket *netlink.Conn
	table  *nftables.Table
}

// createOwnedTable sends the request itself because nftables.Conn.AddTable ignores Table.Flags.
func createOwnedTable(family nftables.TableFamily, name string) (t *ownedTable, err error) {
	t = &ownedTable{table: &nftables.Table{Family: family, Name: name}}
	t.conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(opened *netlink.Conn) error {
		t.socket = opened
		return nil
	}))
	if err != nil {
		return nil, fmt.Errorf("open nftables: %w", err)
	}
	attributes := newAttributeEncoder()
	attributes.String(unix.NFTA_TABLE_NAME, name)
	attributes.Uint32(unix.NFTA_TABLE_FLAGS, tableOwnerFlag)
	if err := t.sendRequest(unix.NFT_MSG_NEWTABLE, netlink.Excl, attributes); err != nil {
		err = fmt.Errorf("create nftables table %s, which requires CAP_NET_ADMIN and Linux 5.12: %w", name, err)
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// addForwardingRule makes chain send every packet to an interface. Package nftables lacks the expression fwd.
func (t *ownedTable) addForwardingRule(chain *nftables.Chain, interfaceIndex int) error {
	attributes := newAttributeEncoder()
	attributes.String(unix.NFTA_RULE_TABLE, t.table.Name)
	attributes.String(unix.NFTA_RULE_CHAIN, chain.Name)
	addNestedAttribute(attributes, unix.NFTA_RULE_EXPRESSIONS, func(list *netlink.AttributeEncoder) {
		addExpression(list, "immediate", func(data *netlink.AttributeEncoder) {
			data.Uint32(unix.NFTA_IMMEDIATE_DREG, registerNumber)
			addNestedAttribute(data, unix.NFTA_IMMEDIATE_DATA, func(value *netlink.AttributeEncoder) {
				value.Bytes(unix.NFTA_DATA_VALUE, binary.NativeEndian.AppendUint32(nil, uint32(interfaceIndex)))
			})
		})
		addExpression(list, "fwd", func(data *netlink.AttributeEncoder) {
			data.Uint32(unix.NFTA_FWD_SREG_DEV, registerNumber)
		})
	})
	return t.sendRequest(unix.NFT_MSG_NEWRULE, netlink.Append, attributes)
}

func newAttributeEncoder() *netlink.AttributeEncoder {
	encoder := netlink.NewAttributeEncoder()
	encoder.ByteOrder = binary.BigEndian
	return encoder
}

func addNestedAttribute(parent *netlink.AttributeEncoder, kind uint16, encode func(*netlink.AttributeEncoder)) {
	parent.Nested(kind, func(nested *netlink.AttributeEncoder) error {
		encode(nested)
		return nil
	})
}

func addExpression(list *netlink.AttributeEncoder, name string, encodeData func(*netlink.AttributeEncoder)) {
	addNestedAttribute(list, unix.NFTA_LIST_ELEM, func(expression *netlink.AttributeEncoder) {
		expression.String(unix.NFTA_EXPR_NAME, name)
		addNestedAttribute(expression, unix.NFTA_EXPR_DATA, encodeData)
	})
}

// sendRequest creates one object in a transaction of its own.
func (t *ownedTable) sendRequest(
	kind netlink.HeaderType, flags netlink.HeaderFlags, attributes *netlink.AttributeEncoder,
) error {
	encoded, err := attributes.Encode()
	if err != nil {
		return err
	}
	batchHeader := []byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES}
	_, err = t.socket.SendMessages([]netlink.Message{
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: batchHeader},
		{
			Header: netlink.Header{
				Type:  unix.NFNL_SUBSYS_NFTABLES<<8 | kind,
				Flags: netlink.Request | netlink.Acknowledge | netlink.Create | flags,
			},
			Data: append([]byte{byte(t.table.Family), unix.NFNETLINK_V0, 0, 0}, encoded...),
		},
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: batchHeader},
	})
	if err == nil {
		_, err = t.socket.Receive()
	}
	return err
}

// commitChanges applies the pending changes of t.conn atomically.
func (t *ownedTable) commitChanges() error {
	if err := t.conn.Flush(); err != nil {
		return fmt.Errorf("update nftables table %s: %w", t.table.Name, err)
	}
	return nil
}

// Close deletes the table.
func (t *ownedTable) Close() error { return t.conn.CloseLasting() }
