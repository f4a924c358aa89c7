package flow

// MinStep is the least weight that is built and sent before its round closes.
func (c *Controller) MinStep() int { return c.limits.MinStep }
