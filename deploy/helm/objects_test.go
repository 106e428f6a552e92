package helm_test

import "slices"

// These types have the fields of Kubernetes objects that the tests read.

type objectList[T any] struct{ Items []T }

type objectMetadata struct {
	Name, UID, DeletionTimestamp string
	Labels                       map[string]string
}

type pod struct {
	Metadata objectMetadata
	Spec     struct {
		NodeName, RestartPolicy string
		Priority                int
		Containers              []container
		Volumes                 []volume
		Tolerations             []struct {
			Key               string
			TolerationSeconds *int
		}
	}
	Status struct {
		Phase      string
		Conditions []podCondition
	}
}

type podCondition struct {
	Type   string `json:"type"`
	Status string `json:"status"`
}

func (p *pod) isReady() bool {
	return slices.Contains(p.Status.Conditions, podCondition{Type: "Ready", Status: "True"})
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	Ports []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                  []struct{ Name, MountPath, SubPath, SubPathExpr string }
	ReadinessProbe, LivenessProbe struct{ HTTPGet endpoint }
}

// endpoint is the target of a probe or of a scrape. Port is the name of a container's port.
type endpoint struct{ Scheme, Port, Path string }

type volume struct {
	Name                  string
	EmptyDir              struct{ Medium string }
	PersistentVolumeClaim struct{ ClaimName string }
	Secret                struct{ SecretName string }
}

type service struct {
	Metadata objectMetadata
	Spec     struct {
		Selector                 map[string]string
		PublishNotReadyAddresses bool
	}
}

type secret struct{ Data map[string][]byte }

type secretKey struct{ Name, Key string }

type podMonitor struct {
	Spec struct {
		Selector struct {
			MatchLabels      map[string]string
			MatchExpressions []struct {
				Key, Operator string
				Values        []string
			}
		}
		PodMetricsEndpoints []struct {
			Scheme, Port string
			TLSConfig    struct {
				ServerName string
				CA, Cert   struct{ Secret secretKey }
				KeySecret  secretKey
			}
		}
	}
}
