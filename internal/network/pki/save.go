package pki

import (
	"errors"
	"os"
)

// Save writes the pair to two new files, the key readable by its owner only. If either file exists
// it changes nothing and returns an error that wraps fs.ErrExist.
func (p KeyPair) Save(certificatePath, keyPath string) error {
	if err := createFile(keyPath, p.KeyPEM, 0o600); err != nil {
		return err
	}
	if err := createFile(certificatePath, p.CertificatePEM, 0o644); err != nil {
		return errors.Join(err, os.Remove(keyPath))
	}
	return nil
}

func createFile(path string, content []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
