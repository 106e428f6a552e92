package filestore

import (
	"bytes"
	"slices"
)

// tableCursor visits the records of a table in key order.
type tableCursor struct {
	table  *table
	blocks *blockIndex
	// block holds the block with blockNumber, which starts at blockOffset in the file. remaining is its unread part.
	block, remaining []byte
	blockNumber      int
	blockOffset      uint32

	isValid bool
	current record
}

// seek moves to the first record at or after key.
func (c *tableCursor) seek(target *table, key []byte) error {
	blocks, err := target.getBlockIndex()
	if err != nil {
		return err
	}
	blockNumber := blocks.findBlock(key)
	if c.table != target || c.blockNumber != blockNumber {
		c.table, c.blocks = target, blocks
		if err := c.loadBlock(blockNumber); err != nil {
			return err
		}
	}
	c.remaining = c.block
	for {
		err := c.advance()
		if err != nil || !c.isValid || bytes.Compare(c.current.key, key) >= 0 {
			return err
		}
	}
}

func (c *tableCursor) loadBlock(blockNumber int) (err error) {
	start, end := c.blocks.getTableOffset(blockNumber), c.blocks.getTableOffset(blockNumber+1)
	c.blockNumber, c.blockOffset = blockNumber, c.table.RecordsOffset+start
	c.remaining, err = c.table.file.readBytes(extent{c.blockOffset, end - start}, &c.block)
	if err != nil {
		c.blockNumber = -1 // The next seek must not decode the previous content of c.block.
	}
	return err
}

func (c *tableCursor) advance() error {
	c.isValid = false
	if len(c.remaining) == 0 {
		if c.blockNumber+1 == c.blocks.countBlocks() {
			return nil
		}
		if err := c.loadBlock(c.blockNumber + 1); err != nil {
			return err
		}
	}
	previousKey := c.current.key
	if !c.current.decode(c.remaining) {
		return c.table.file.reportDamage("checksum mismatch of a record in the block", c.blockOffset)
	}
	if !c.isKeyInOrder(previousKey) {
		return c.table.file.reportDamage("key out of order in the block", c.blockOffset)
	}
	c.isValid, c.remaining = true, c.remaining[len(c.current.encoded):]
	return nil
}

// isKeyInOrder checks the key of c.current, which starts c.remaining: a record's checksum is valid at any offset.
func (c *tableCursor) isKeyInOrder(previousKey []byte) bool {
	key, nextBlock := c.current.key, c.blockNumber+1
	if len(c.remaining) == len(c.block) {
		return bytes.Equal(key, c.blocks.getFirstKey(c.blockNumber))
	}
	return bytes.Compare(previousKey, key) < 0 && haveSameFirstByte(previousKey, key) &&
		(nextBlock == c.blocks.countBlocks() || bytes.Compare(key, c.blocks.getFirstKey(nextBlock)) < 0)
}

// mergingCursor visits the newest record of each key in some tables of one partition, deletions included.
// After an error, only seek and reset may be called.
type mergingCursor struct {
	// inputs are ordered from the oldest table to the newest.
	inputs []tableCursor
	// atCurrentKey lists the inputs that are at the smallest key, in the same order. It is empty at the end.
	atCurrentKey []*tableCursor
	valueBuffer  []byte
}

// reset keeps only the buffers.
func (c *mergingCursor) reset() {
	c.inputs, c.atCurrentKey = c.inputs[:cap(c.inputs)], c.atCurrentKey[:0]
	for index := range c.inputs {
		c.inputs[index] = tableCursor{block: c.inputs[index].block}
	}
}

func (c *mergingCursor) isValid() bool { return len(c.atCurrentKey) > 0 }

func (c *mergingCursor) getNewestInput() *tableCursor { return c.atCurrentKey[len(c.atCurrentKey)-1] }

// getRecord returns a record that is valid until the cursor moves.
func (c *mergingCursor) getRecord() *record { return &c.getNewestInput().current }

func (c *mergingCursor) seek(tables []*table, key []byte) error {
	c.inputs = slices.Grow(c.inputs[:0], len(tables))[:len(tables)]
	for index, table := range tables {
		if err := c.inputs[index].seek(table, key); err != nil {
			return err
		}
	}
	c.selectSmallestKey()
	return nil
}

func (c *mergingCursor) advance() error {
	for _, input := range c.atCurrentKey {
		if err := input.advance(); err != nil {
			return err
		}
	}
	c.selectSmallestKey()
	return nil
}

func (c *mergingCursor) selectSmallestKey() {
	smallest := c.atCurrentKey[:0]
	for index := range c.inputs {
		input := &c.inputs[index]
		if !input.isValid {
			continue
		}
		order := 0
		if len(smallest) > 0 {
			order = bytes.Compare(input.current.key, smallest[0].current.key)
		}
		if order < 0 {
			smallest = smallest[:0]
		}
		if order <= 0 {
			smallest = append(smallest, input)
		}
	}
	c.atCurrentKey = smallest
}

// readValue returns the value of the current record, which is valid until the next call.
func (c *mergingCursor) readValue() ([]byte, error) {
	input := c.getNewestInput()
	if input.current.kind != kindReference {
		return input.current.value, nil
	}
	var target record
	file, source := input.table.file, decodeExtent(input.current.value)
	if err := file.readRecord(&target, source, source.offset+source.length, &c.valueBuffer); err != nil {
		return nil, err
	}
	if !bytes.Equal(target.key, input.current.key) {
		return nil, file.reportDamage("record of another key", source.offset)
	}
	return target.value, nil
}

// readValuePrefix implements kv.Iterator.ValuePrefix.
func (c *mergingCursor) readValuePrefix(length int) ([]byte, error) {
	input := c.getNewestInput()
	if input.current.kind != kindReference {
		return input.current.value, nil
	}
	source := decodeExtent(input.current.value)
	source.length = min(source.length, uint32(maxRecordHeaderBytes+len(input.current.key)+length))
	data, err := input.table.file.readBytes(source, &c.valueBuffer)
	return data[min(decodeRecordHeader(data).valueStart, uint64(len(data))):], err
}
