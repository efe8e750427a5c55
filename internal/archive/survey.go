package archive

import (
	"fmt"

	"tenure/internal/archive/store"
)

// fileSurvey collects the files that restore points need, also if some of those points are damaged.
type fileSurvey struct {
	source store.Store
	chain  Chain
	// newest is a restore point that no pruning deletes.
	newest PointID
	// needed is as the result of ListFiles. isRunComplete has the roots of the runs that are in it.
	needed        map[FileID]int64
	isRunComplete map[Span]bool
}

// addPoint reports whether it has found all files of the point with id.
func (s *fileSurvey) addPoint(id PointID) (isComplete bool, err error) {
	point, _, err := ReadPoint(s.source, id)
	if err != nil {
		return false, s.confirmDamage(err)
	}
	if err := point.CheckCluster(s.chain.CreationID); err != nil {
		return false, err
	}
	isComplete = true
	for _, shard := range point.Shards {
		for _, run := range shard.Runs {
			if _, isKnown := s.isRunComplete[run.Root]; !isKnown {
				if s.isRunComplete[run.Root], err = s.addRun(&run); err != nil {
					return false, err
				}
			}
			isComplete = isComplete && s.isRunComplete[run.Root]
		}
	}
	return isComplete, nil
}

// addRun reads the blocks of a run whose file list is damaged, since a restore needs no list.
func (s *fileSurvey) addRun(run *Run) (isComplete bool, err error) {
	if err := addRunFiles(s.needed, s.source, run); err == nil {
		return true, nil
	} else if err := s.confirmDamage(err); err != nil {
		return false, err
	}
	return s.addBlock(run.Root)
}

func (s *fileSurvey) addBlock(span Span) (isComplete bool, err error) {
	s.needed[span.File] = max(s.needed[span.File], span.GetEnd())
	var decoded block
	if err := decodeSpan(s.source, span, &decoded); err != nil {
		return false, s.confirmDamage(err)
	}
	isComplete = true
	for _, entry := range decoded.Entries {
		for _, child := range entry.Body {
			if s.needed[child.File] = max(s.needed[child.File], child.GetEnd()); decoded.Level == 0 {
				continue
			}
			isChildComplete, err := s.addBlock(child)
			if isComplete = isComplete && isChildComplete; err != nil {
				return false, err
			}
		}
	}
	return isComplete, nil
}

// confirmDamage returns nil if err is damage of an archive that is still mounted.
func (s *fileSurvey) confirmDamage(err error) error {
	if !IsDamage(err) {
		return err
	}
	if _, newestErr := s.source.Get(s.newest.GetName(), 0, 1); newestErr != nil {
		return fmt.Errorf("%w, and: %w", err, newestErr)
	}
	return nil
}
