package admin

// addZoneWarning reports the volumes of which the loss of one zone would destroy two copies. That is no problem, since
// it lasts for as long as no other zone has space. Otherwise the volumes also count as pending copies.
func (s *Status) addZoneWarning() {
	if count := s.Volumes.SharedZoneCount; count > 0 {
		s.Warnings = append(s.Warnings, formatCount(count, "volume has", "volumes have")+
			" two copies in one zone; one moves once a storage server of another zone is less than 80% full")
	}
}
