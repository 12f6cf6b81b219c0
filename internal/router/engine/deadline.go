package engine

import "time"

type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) passed() bool { return !d.at.IsZero() && time.Until(d.at) <= 0 }

func (c *Conn) setDeadlines(at time.Time, limits ...*deadline) error {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	for _, limit := range limits {
		limit.at = at
		if limit.timer != nil {
			limit.timer.Stop()
		}
		if !at.IsZero() && c.failure == nil {
			limit.timer = time.AfterFunc(time.Until(at), c.wake)
		}
	}
	return nil
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error { return c.setDeadlines(t, &c.reading, &c.writing) }

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.setDeadlines(t, &c.reading) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.setDeadlines(t, &c.writing) }
