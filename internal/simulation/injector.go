package simulation

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tenure/internal/backend"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagerpc"
)

const (
	// singleFaultDuration exceeds the bound of P5, so that healing cannot be what ends an outage.
	singleFaultDuration = 12 * time.Second
	// recoveryDelay separates the end of a single fault from the next.
	recoveryDelay     = 6 * time.Second
	longDelayDuration = 16 * time.Second
)

// callPattern selects the backend calls of one protocol step.
type callPattern struct {
	name      string
	operation backendmodel.Operation
	class     backend.Class
	keyPrefix string
}

// listCallPatterns returns steps that are too brief for randomly timed faults to hit often.
func listCallPatterns() []callPattern {
	return []callPattern{
		{"batch put", backendmodel.OperationPut, backend.ClassLog, "log/"},
		{"fence put", backendmodel.OperationPut, backend.ClassLog, "fence"},
		{"fence get", backendmodel.OperationGet, backend.ClassLog, "fence"},
		{"batch get", backendmodel.OperationGet, backend.ClassLog, "log/"},
		{"log truncation", backendmodel.OperationDelete, backend.ClassLog, ""},
		{"ballot put", backendmodel.OperationPut, backend.ClassControl, "ballot/"},
		{"proposal put", backendmodel.OperationPut, backend.ClassControl, "proposal/"},
		{"map publication", backendmodel.OperationPut, backend.ClassControl, "map/"},
		{"index put", backendmodel.OperationPut, backend.ClassIndex, ""},
		{"index get", backendmodel.OperationGet, backend.ClassIndex, ""},
		{"index list", backendmodel.OperationList, backend.ClassIndex, ""},
		{"index deletion", backendmodel.OperationDelete, backend.ClassIndex, ""},
	}
}

// trigger is a fault that waits for a protocol step, and hits the process that takes it.
type trigger struct {
	kind faultKind
	// pattern is nil for a trigger on the next request from a process of role to one of destination.
	pattern           *callPattern
	role, destination roleName
}

// injector schedules the faults of one run.
type injector struct {
	*cluster
	kinds    []faultKind
	triggers []trigger
	// healers holds a function for each fault so far. Calling one again does nothing.
	healers []func()
	// longDelayEnd delays the end of all faults.
	longDelayEnd time.Duration
}

func newInjector(c *cluster) *injector {
	i := &injector{cluster: c}
	candidates := faultKinds
	if c.scenario.faultKinds != nil {
		candidates = c.scenario.faultKinds
	}
	for len(i.kinds) == 0 {
		i.kinds = slices.DeleteFunc(slices.Clone(candidates), func(kind faultKind) bool {
			return !c.DrawChance(c.scenario.FaultSelectionProbability) || c.scenario.Mode == ModeSingle && !kind.isSingle ||
				c.scenario.FaultNames != nil && !slices.Contains(c.scenario.FaultNames, kind.name) ||
				c.scenario.FocusRole != "" && !slices.Contains(kind.roles, c.scenario.FocusRole)
		})
	}
	c.SetRequestObserver(func(message simulator.Message) {
		if message.Method == storagerpc.AppendAndForward.GetID() {
			c.CountFault("reached: append forwarded")
		}
		i.fireTrigger(message.Source, func(t trigger) bool {
			return t.pattern == nil && strings.HasPrefix(message.Source.GetName(), string(t.role)) && strings.HasPrefix(message.Destination, string(t.destination))
		})
	})
	c.ledger.SetCallObserver(func(call backendmodel.Call) {
		i.fireTrigger(call.Process, func(t trigger) bool {
			p := t.pattern
			return p != nil && p.operation == call.Operation && p.class == call.Partition.Class && strings.HasPrefix(call.Key, p.keyPrefix)
		})
	})
	return i
}

// runFaults injects faults for Scenario.FaultDuration, and then ends them all.
func (i *injector) runFaults() {
	i.setBackgroundFaults()
	for end := i.Now() + i.scenario.FaultDuration; i.Now() < end && (i.scenario.Mode != ModeSingle || i.lostHost == ""); {
		for _, n := range i.listNodes(roleStorage, roleBackend) {
			if (n.restoreSnapshot == nil || i.DrawChance(0.1)) && i.delayedStarts == nil {
				n.takeSnapshot()
			}
		}
		i.Sleep(i.DrawDuration(0, 2*i.scenario.MeanFaultInterval))
		kind := chooseOne(i.GetRandom(), i.kinds...)
		role := cmp.Or(i.scenario.FocusRole, chooseOne(i.GetRandom(), kind.roles...))
		switch {
		case role == roleBackend && i.faultyBackend != nil, role == roleGateway && i.scenario.UsesOneGateway:
		case i.scenario.Mode == ModeSingle:
			if i.injectFault(kind, i.chooseNode(role), singleFaultDuration) {
				i.Sleep(singleFaultDuration + recoveryDelay)
			}
		case kind.name != longDelayName && i.DrawChance(0.5):
			i.injectFault(kind, i.chooseNode(role), i.drawFaultDuration())
		case role == roleMetadata && i.DrawChance(0.8):
			pattern := chooseOne(i.GetRandom(), listCallPatterns()...)
			i.triggers = append(i.triggers, trigger{kind: kind, pattern: &pattern, role: role})
		default:
			i.triggers = append(i.triggers, trigger{kind: kind, role: role, destination: chooseOne(i.GetRandom(), "", roleStorage)})
		}
	}
	i.triggers = nil
	i.Sleep(i.longDelayEnd - i.Now())
	i.endFaults()
}

func (i *injector) drawFaultDuration() time.Duration {
	if i.scenario.FocusRole != "" {
		return i.DrawSkewedDuration(3 * time.Second)
	}
	return i.DrawDuration(0, chooseOne(i.GetRandom(), 200*time.Millisecond, 2*time.Second, 5*time.Second, 5*time.Second, 20*time.Second))
}

// fireTrigger injects the first matching trigger's fault during the step that process is starting.
func (i *injector) fireTrigger(process *simulator.Process, matches func(trigger) bool) {
	index := slices.IndexFunc(i.triggers, matches)
	if index < 0 {
		return
	}
	fired := i.triggers[index]
	target := slices.IndexFunc(i.nodes, func(n *node) bool { return n.process == process && n.role == fired.role })
	if target < 0 {
		return
	}
	i.triggers = slices.Delete(i.triggers, index, index+1)
	i.Schedule(i.DrawSkewedDuration(8*time.Millisecond), func() {
		if i.kinds != nil && i.injectFault(fired.kind, i.nodes[target], i.drawFaultDuration()) && fired.pattern != nil {
			i.CountFault("fault during: " + fired.pattern.name)
		}
	})
}

func (i *injector) injectFault(kind faultKind, target *node, duration time.Duration) (isInjected bool) {
	if !target.isRunning() || kind.name == longDelayName && (i.longDelayEnd > 0 || i.scenario.Options.Metadata.RetryWindow > longDelayDuration) {
		return false
	}
	if kind.name == longDelayName {
		duration, i.longDelayEnd = longDelayDuration, i.Now()+longDelayDuration
	}
	heal := kind.inject(i.cluster, target)
	if heal == nil {
		return false
	}
	target.hasFault = true
	i.logger.Info("fault starts", "kind", kind.name, "target", target.name, "duration", duration)
	if len(kind.roles) > 1 {
		i.CountFault(kind.name + ": " + string(target.role))
	} else {
		i.CountFault(kind.name)
	}
	healOnce := func() {
		if heal != nil {
			i.logger.Info("fault ends", "kind", kind.name, "target", target.name)
			heal()
			i.endNodeFaults()
			heal = nil
		}
	}
	i.healers = append(i.healers, healOnce)
	i.Schedule(duration, healOnce)
	return true
}

func (i *injector) endFaults() {
	i.kinds, i.triggers = nil, nil
	for _, heal := range i.healers {
		heal()
	}
	i.SetConditions(simulator.GetDefaultOptions().Conditions)
	if i.faultyBackend != nil {
		i.faultyBackend.SetFaults(backendmodel.Faults{})
	}
	i.logger.Info("all faults have ended")
}
