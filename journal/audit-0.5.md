# The audit of the features of 0.5

The audit knew nothing of inboxes, invitations, restores or first holders with old folders. It now has a plan for each, written by a model that wrote none of the product.
